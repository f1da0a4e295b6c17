#!/bin/sh
# Runs in a tree that has a compiler, with the packages in the current folder.
set -eux

apt-get -qq install --no-install-recommends ./hitless_*.deb ./libhitless2_*.deb ./libhitless-dev_*.deb ./python3-*.deb
examples=/usr/share/doc/libhitless-dev/examples

# shellcheck disable=SC2046
cc $examples/echo.c -o echo-c $(pkg-config --cflags --libs hitless)
# shellcheck disable=SC2046
c++ -std=c++20 $examples/echo.cc -o echo-cc $(pkg-config --cflags --libs hitless)
cat >CMakeLists.txt <<END
cmake_minimum_required(VERSION 3.25)
project(echo C CXX)
find_package(hitless 1.0 REQUIRED)
link_libraries(hitless::client)
add_executable(echo-c $examples/echo.c)
add_executable(echo-cc $examples/echo.cc)
END
cmake -B by-cmake && cmake --build by-cmake

head -c 32 /dev/urandom | base64 >/etc/hitless/secret.key
cat >/etc/hitless/hitless.toml <<END
pair = "single"
node = "a"
key_file = "secret.key"
nodes.a = { service = "127.74.0.1/8", management = "127.74.0.1" }
application = [{ name = "echo", key_file = "secret.key" }]
listener = [{ port = 2905, application = "echo" }]
END
hitless run &
gateway=$!
for example in ./echo-c ./echo-cc by-cmake/echo-c by-cmake/echo-cc /usr/share/doc/python3-hitless/examples/echo.py; do
  HITLESS_PAIR=single timeout 3 "$example" echo /etc/hitless/secret.key 127.74.0.1:7411 | grep serving
done
kill $gateway
wait $gateway

apt-get -qq purge hitless libhitless2
[ ! -e /usr/bin/hitless ]
