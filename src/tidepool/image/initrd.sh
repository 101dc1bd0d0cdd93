# Makes an initrd of busybox and a few modules in $stage, and leaves it in /boot/out with the kernel.
release=$(ls /lib/modules)
stage=/boot/stage

begin_initrd() {
    mkdir -p /boot/out $stage/bin $stage/dev $stage/modules $stage/root
    cp "/boot/vmlinuz-$release" /boot/out/kernel
    cp "$(command -v busybox)" $stage/bin/
    # Numbered, so that each is loaded after those that it needs.
    modprobe --all --show-depends --set-version "$release" "$@" |
        awk '$1 == "insmod" && !seen[$2]++ { print 100 + NR, $2 }' |
        while read -r number module; do
            case $module in
            *.xz) busybox xzcat "$module" ;;
            *) cat "$module" ;;
            esac >"$stage/modules/$number.ko"
        done
}

pack_initrd() {
    chmod +x $stage/init
    (cd $stage && find . | sort | busybox cpio -o -H newc) >/boot/out/initrd
}
