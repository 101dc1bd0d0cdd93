#!/bin/sh
# Runs inside a new Debian system. It moves the kernel and a small initrd to /boot/out, and trims the rest.
set -eu

. /boot/initrd.sh
mkdir /work
begin_initrd virtio_pci virtio_blk virtio_console virtio_balloon virtio_rng crc32c_generic ext4 squashfs overlay

# The host puts the guest's real init in the parcel, so an image does not age with Tidepool.
cat >$stage/init <<'INIT'
#!/bin/busybox sh
set -e
for module in /modules/*; do busybox insmod $module; done
busybox mount -t devtmpfs dev /dev
busybox mount -t squashfs -o ro /dev/vda /root
busybox mount -t tmpfs -o mode=755 run /root/run
busybox tar -xf /dev/vdc -C /root/run
busybox mount -o move /dev /root/dev
exec busybox switch_root /root /usr/bin/python3 -I -S /run/tidepool/init.py
INIT
pack_initrd

echo 'job:x:1000:1000:Tidepool job:/tmp:/bin/sh' >>/etc/passwd
echo 'job:x:1000:' >>/etc/group
echo tidepool >/etc/hostname
printf '127.0.0.1 localhost tidepool\n::1 localhost\n' >/etc/hosts
rm -rf /lib/modules /etc/resolv.conf
