#: debian = ["ruby"]
ruby -rprime -e '(1..16).map { |n| Thread.new { (n * 10**9..n * 10**9 + 2_000_000).count(&:prime?) } }.each { puts _1.value }'
