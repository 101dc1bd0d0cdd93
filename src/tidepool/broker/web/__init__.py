"""The web page: fixed files that hold no data, and call the API with the user's token."""
