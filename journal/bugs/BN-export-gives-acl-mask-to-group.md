# `export --out` gave a file's group what its ACL's mask allowed

**Found by** a model that tested the connectors, with [`export_gives_acl_mask_to_group.py`](../testing-0.6/clients-5/README.md).

**How it showed.** A file of mode 600 had one more reader by `setfacl`. After an export its group could read it, and that reader could not.
The reverse was open too: where the old file had no ACL and its folder had a default one, the new file let in the folder's named readers.

**Cause.** `DraftFile` copied the mode, whose group bits are the mask once a file has an ACL. The JDK cannot read a POSIX ACL.

**Fix.** The draft gets the old file's ACL, or loses the one that it inherited, before it is opened to anyone. `Acl` calls `getxattr` and `setxattr` through JNA.

**Not chosen.** `Files.copy` with `COPY_ATTRIBUTES` writes the whole old export first, needs the right to read it, and cannot remove an inherited ACL. `cp --attributes-only` needs GNU's `cp` on the path.

**Cost.** Two jars of JNA in `lib/connectors`. They load only when an export replaces a file, and unpack a small library into the user's cache folder.

**Test.** `DraftFileTest`.
