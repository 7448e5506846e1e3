# Most calls between gateways are not padded to a power of two

A model tester found this by reading.

**Symptom.** `list-values`, `cache_updates` and other calls had one of eight sizes in each power of two, which is more than the security page allows the network.

**Cause.** Only searches padded their values.

**Fix.** The encryption of every request and reply pads it to 256 bytes plus a power of two, from 1 KiB to 1 MiB. The padding follows the encrypted length,
so the previous release reads these messages.

**Test.** `requests_and_replies_have_one_size_in_each_power_of_two`.
