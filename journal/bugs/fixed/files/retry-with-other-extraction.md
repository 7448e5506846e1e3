# The retry of an upload was not recognized by a gateway that extracted other text

**Found by** two model testers, with one gateway that lacked `tesseract`. The retry with the same key got 409. Without a key, the late attempt brought back a deleted document.

**Cause.** The request's digest covered the text, the warning and the media type, which the gateway computes. A parser's timeout or another OCR language had the same effect.

**Fix.** `Body::add_extraction` keeps the fields as the request gave them, and the digest uses those. Leaving `extracted` out of every digest would be simpler, but an import line can state it, and then other text is another request.

**Cost.** The key of an upload from before the upgrade gets 409.

**Test.** `retry_of_a_file_is_recognized_by_a_gateway_that_extracts_other_text`.
