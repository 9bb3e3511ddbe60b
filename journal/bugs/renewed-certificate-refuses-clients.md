# A renewed certificate locks out all remote clients

- **Found by:** the tester of libraries.
- **Symptom:** After a renewal with an Ed25519 or RSA-PSS key, no handshake succeeded. An expired certificate also replaced a valid one.
- **Cause:** Netty gives BoringSSL only RSA and EC keys, and the reload did not check the dates.
- **Fix:** Other keys use the JDK's TLS. A reload refuses an expired certificate.
- **Test:** `ServerCertificateTest`.
