# Unfinished HTTP requests ended the node

- **Found by:** the tester of operator mistakes and disk faults.
- **Symptom:** About 4,000 connections to the HTTP port, each with an unfinished header of 300 kB, ended the node with
  `OutOfMemoryError`. The port needs no login.
- **Cause:** By default the JDK's server limits neither connections nor a request's time, and accepts 380 KiB of headers.
- **Fix:** `HttpEndpoints` sets limits of 256 connections, 32 KiB of headers, 10 s for a request and 60 s for a response.
- **Cost:** A client that keeps 256 connections open keeps others from that port, though not from SQL.
- **Test:** `HttpLimitsTest`.
