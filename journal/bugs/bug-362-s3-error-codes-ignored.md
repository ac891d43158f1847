# S3 error codes were ignored

**Found by** a model tester.

**Symptom.** `server --check` passed for a missing bucket. With keys that may not list the bucket, a replica
never uploaded.

**Cause.** Every 404 counted as a missing object, and only a 404 did. Amazon S3 answers 403 for one without
`s3:ListBucket`.

**Fix.** The error code decides. `NoSuchBucket` is an outage. After `AccessDenied` a replica tries its
conditional upload, and `--check` fails and names the permission.

**Test.** `archive::tests::error_code_tells_a_missing_object_from_a_failed_store` in the server.

**Cost.** None.
