# A proxy's maintenance page gave a receipt

**Found by** an independent check of uploads to S3, by a model.

**How it showed.** A reverse proxy before S3 answered 303 with the location of a static page. `trenza send` printed "saved" for a file of at most 1 MiB, the spool deleted its file, and S3 had neither.

**Cause.** The HTTP client follows a 303 with a GET, and `object_store` takes any success with an ETag for a completed write. A proxy that serves the page in place has the same effect.
A larger file was safe: its parts are read back and hashed, and its completion needs an XML answer.

**Fix.** A small file is read back and hashed too. If it is absent or differs, the attempt fails and the vehicle keeps the file. A 403 on that read leaves the write's answer standing, since a bucket may archive new objects at once.

**Rejected.** Refusing redirects misses the page that is served in place, and S3 itself uses 307. Comparing only the size fails for a file of the page's size.

**Cost.** One HEAD and one GET for each small file. A consumer that removes an object within those two round trips gets it a second time.

**Tests.** `a_maintenance_page_gives_no_receipt`. The mock of `a_write_that_takes_longer_than_the_request_timeout_is_completed` described every object as empty; it now serves the file, and delays each write as before.

## Duplicates for a consumer

An independent check, by a model, measured that cost: at an RTT of 20 ms to S3, a consumer that polled every 0.2 s got 29 and 34 extra deliveries of 150 files.
A write whose ETag is the MD5 of the content is now not read back, since no other page has that ETag (`a_small_file_that_a_consumer_removes_at_once_gets_its_receipt`).

With SSE-KMS or SSE-C the ETag is no MD5, but the answer to PutObject has an `x-amz-server-side-encryption*` header. That now counts too, if the answer has `Content-Length: 0` and no `Last-Modified`:
a page from an encrypted bucket has the header as well. The tests use a mock, not AWS: `a_removed_file_gets_its_receipt_from_an_encrypted_bucket`, `a_maintenance_page_from_an_encrypted_bucket_gives_no_receipt`.

| Considered | Why not |
| --- | --- |
| Send `x-amz-checksum-sha256`, and compare its echo | A server that refuses the header would fail every small upload |
| Compare `x-amz-checksum-crc64nvme`, which AWS returns for a request without a checksum | Other servers need not add it |

**Still open.** A server with neither an MD5 nor that header answers as a proxy does that discards a write, so the vehicle sends an absent file again (`a_removed_file_gets_its_receipt_if_its_etag_is_no_md5`).

An independent check of the store fixes, by a model, showed that this does not rule out a fix. On such a server, small files could be saved by a multipart completion, whose XML answer proves the write, or be confirmed by a checksum's echo where there is one. Neither was tried: the first needs a second write path, and a rule that detects such a server.
