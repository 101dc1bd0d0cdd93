#!/bin/sh
# Runs inside a new Debian system, and makes it a host. What boots it goes to /boot/out.
set -eu
. /boot/initrd.sh

dpkg --install /boot/tidepool.deb
useradd --system --user-group --home-dir=/var/lib/tidepool --shell=/usr/sbin/nologin tidepool
# Of the Pythons that the package has libraries for, only this release's will ever run.
find /usr/lib/tidepool/lib -mindepth 1 -maxdepth 1 ! -name "$(readlink /usr/bin/python3)" -exec rm -r {} +

cd /boot/system
install -D -t /usr/lib/tidepool/image prepare listen
install -m 644 -t /etc/systemd/system ./*.service
install -D -m 644 wired.network /etc/systemd/network/wired.network
install -D -m 644 join.conf /etc/systemd/system/tidepool-join.service.d/image.conf
install -D -m 644 host.conf /etc/systemd/system/tidepool-host.service.d/image.conf
printf '[Time]\nFallbackNTP=_gateway\n' >>/etc/systemd/timesyncd.conf  # unless DHCP names one: nothing off the campus
printf 'LLMNR=no\nMulticastDNS=no\n' >>/etc/systemd/resolved.conf
sed -i 's/^ExecStart=.*/& --any/' /lib/systemd/system/systemd-networkd-wait-online.service  # a card may have no cable
printf '[Journal]\nForwardToConsole=yes\nTTYPath=/dev/ttyS0\nRuntimeMaxUse=8M\n' >>/etc/systemd/journald.conf
systemctl enable systemd-networkd systemd-resolved tidepool-listen tidepool-host
systemctl mask getty@ serial-getty@  # nobody can log in
systemctl mask systemd-firstboot systemd-binfmt e2scrub_reap e2scrub_all.timer tidepool-reserve tidepool-privacy
rm /lib/systemd/system-generators/systemd-gpt-auto-generator  # it would mount what it finds
ln -sf ../run/systemd/resolve/stub-resolv.conf /etc/resolv.conf
printf '127.0.0.1 localhost\n::1 localhost\n' >/etc/hosts
echo tidepool >/etc/hostname
# Whatever would be the same secret or number on every machine.
: >/etc/machine-id
rm -rf /var/log/journal /var/lib/dbus/machine-id /var/lib/systemd/random-seed /var/lib/systemd/credential.secret

cd "/lib/modules/$release/kernel"
rm -rf sound drivers/gpu drivers/media drivers/iio drivers/infiniband drivers/staging drivers/comedi \
    drivers/bluetooth drivers/isdn drivers/net/wireless drivers/net/can net/wireless net/mac80211 net/bluetooth
find fs -mindepth 1 -maxdepth 1 -type d ! -name ext4 ! -name jbd2 ! -name squashfs ! -name nls ! -name autofs \
    ! -name efivarfs ! -name fuse ! -name overlayfs ! -name configfs -exec rm -r {} +
depmod "$release"
begin_initrd squashfs loop virtio_pci virtio_blk virtio_scsi hv_storvsc ata_piix ahci sd_mod
cp /boot/system/init $stage/init
pack_initrd

# For a disk: GRUB for a BIOS, and Debian's signed loaders for UEFI with Secure Boot.
cd /boot/out
mformat -i efi -C -T 131072 -h 64 -s 32 -v TIDEPOOL ::
mmd -i efi ::EFI ::EFI/BOOT ::EFI/debian
mcopy -i efi /usr/lib/shim/shimx64.efi.signed ::EFI/BOOT/BOOTX64.EFI
mcopy -i efi /usr/lib/grub/x86_64-efi-signed/grubx64.efi.signed ::EFI/BOOT/grubx64.efi
mcopy -i efi /boot/system/grub.cfg ::EFI/debian/grub.cfg
mcopy -i efi /boot/system/grub.cfg ::EFI/BOOT/grub.cfg
mcopy -i efi kernel initrd ::
cp /usr/lib/grub/i386-pc/boot.img mbr
grub-mkimage -O i386-pc -p '(,gpt2)/EFI/debian' -o grub biosdisk part_gpt fat normal linux boot
rm -r /usr/lib/grub /usr/lib/shim /usr/bin/grub-*
touch /etc/.updated /var/.updated  # or each boot would rebuild the caches
