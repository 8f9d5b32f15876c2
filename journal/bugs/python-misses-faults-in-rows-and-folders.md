# Python raised the wrong errors for some rows and folders

**Found by** a model that tested the connectors (`connectors`).

**How it showed:** An account given as an int raised `AttributeError`, and a Latin-1 comment in `cert.pem` raised `UnicodeDecodeError`.

**Cause:** Types were not checked, and the whole file was decoded as UTF-8.

**Fix:** `TypeError` names the row. The certificate is found among bytes. The third case, a damaged key id in `seen`, was already fixed.

**Test:** `test_a_value_of_the_wrong_type_is_named_with_its_row` in `clients/python/tests/test_rows.py`, and `test_text_around_a_certificate_may_be_in_any_encoding` in `test_folder.py`.
