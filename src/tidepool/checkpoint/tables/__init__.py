"""What describes a version on every host: its `manifest` of `entries`, and the arrays that hold them."""
