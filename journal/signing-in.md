# Signing in with a campus account

**Problem.** Every user's file came from an administrator, and leavers kept theirs. A campus wants its own accounts, second factor included, to decide.

## Who talks to the provider

| Option | Verdict |
|---|---|
| The broker runs the device flow | It could keep a client secret. But any stranger's poll would make the broker call out, and a sign-in would die with the leader. |
| **The client runs it, and shows the ID token** | Chosen. The broker keeps nothing between requests, so a change of leader in the middle costs nothing. |

PyJWT checks the signature and the claims. The flow itself is two form posts; oauthlib's device client would only have built their bodies.
The pool's token is a MAC of the ID token's signed part. So a repeat after a lost answer gives the same token, and a replay within the ten minutes gains no second one.

## Knowing the pool

A new user has no file, and so no authority to verify a broker with. To trust the first answer would hand an ID token to whoever is on the way.
So the published address ends in a hash of the authority, as a join token carries the whole of it. A bare address works when the old file already has that authority, or when the user confirms the hash.

## Six campuses, six providers

One provider for the pool was too few, and several with equal rights would let one campus sign in as another's users. Each is bound to a mail domain, and the longest domain that fits a name owns it.
None can vouch for an administrator.

## What a real provider showed

The tests' own provider passed at once. `python -m drills.sign_in`, with npm's `oidc-provider` 9.18 and the leader killed in the middle, found two faults:

- The client knew only the address that was typed, and gave up when that broker was the one killed. It now learns them all before the flow.
- Reading its defaults showed that a conforming provider puts only the subject in the ID token. The broker now asks the provider for the rest with the access token, and requires the same subject.

No commercial provider, and no provider over real TLS, was tried.

## A second tester

Odd claims, addresses and client files on a pool of three brokers found four faults, now mended. A `groups` claim of `null` kept the user in a group that the provider had taken her out of. A provider's new key under the old key's id was refused for five minutes, since only an unknown id had the keys read again.
`login` replaced an administrator's file if that had an expiry, and refused an empty one.

An ID token that was shown again brought back the same client file, even after `revoke --user`. That was left at first, and is [now refused](bugs/11090-id-token-outlives-a-revocation.md).
