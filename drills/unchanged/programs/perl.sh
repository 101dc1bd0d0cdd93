perl -MMath::BigFloat -e 'print Math::BigFloat->bpi(100 * $_), "\n" for 1 .. 20'
