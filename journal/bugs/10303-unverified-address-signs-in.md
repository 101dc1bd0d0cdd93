# 10303: someone with an unverified address signed in as a colleague

State: fixed.

**Found by** independent testing of services, with a provider that gives `email_verified` only in its userinfo.

**Cause.** A missing claim counted as true, userinfo was not asked for it, and an account was only its address.

**Fix.** An address needs `email_verified` or `xms_edov`, from the same answer as the address. Leaving the access token out gains nothing. Google must give `hd`, since it also verifies outsiders' accounts.
The table `subject` binds an account to the first subject that signs in, so an account from 0.6.0 is bound at its next sign-in. A change of issuer or client id frees a domain's accounts, as subjects change with either.
What the commercial providers send is from memory of their manuals. None was tried.

**Cost.** A provider that never sends the claim, as Entra and Shibboleth by default, admits nobody until it does or has `--trust-email`. A person with a new subject needs `--forget-sign-in`. A leader of 0.6.0 checks none of this.

**Tests.** The first two of `tests/broker_core/test_core_sign_ins.py`, and `test_userinfo_is_asked_whether_the_address_is_verified` in `tests/cli/test_login.py`.
