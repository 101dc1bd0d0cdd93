"""The broker: the API, admission, fair share, the ledger and the vault."""
