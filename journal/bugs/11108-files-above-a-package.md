# 11108: a call went on without a file above its package

State: fixed. Found by an independent check of the fix of 11028.

**Seen.** `Path(__file__).parent.parent / "settings.ini"` was not there, `pkgutil.get_data` gave None, and `os.access` and `lexists` said no. The call succeeded.

**Cause.** The guard of [11028](11028-files-beside-a-module.md) knew only folders that hold a module, watched only `stat`, and excused every `.py`.

**Fix.** It covers the script's folder, those that hold packages, and those calls. Such a call now fails and names the file. That it cannot be right is still 11028.

**Cost.** A call that tries the caller's path first and a relative one next fails too. Folders above all those are not watched.

**Test.** `test_a_call_gives_what_it_would_at_home[files above a package]`.
