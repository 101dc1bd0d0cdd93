"""A pool at full size on a virtual clock: the product's own cores, with imitated jobs, disks and links."""
