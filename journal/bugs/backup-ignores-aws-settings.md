# A backup goes to another S3 server than the operator's tools use

- **Found by:** the tester of libraries, by reading.
- **Symptom:** With `AWS_ENDPOINT_URL_S3`, `AWS_DEFAULT_REGION` or a profile, the nodes got no endpoint or region, and so would use the defaults.
- **Cause:** The command passed only five variables.
- **Fix:** `S3Settings` resolves both as the AWS tools do.
- **Test:** `S3SettingsTest`.
