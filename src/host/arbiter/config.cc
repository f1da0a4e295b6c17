#include "host/arbiter/config.h"

#include <curl/curl.h>

#include <algorithm>

#include "base/address.h"

namespace hitless::host::arbiter {
namespace {

// The host is as the library that will connect to it reads the URL.
bool IsOnLoopback(const std::string& url) {
  CURLU* const parsed = curl_url();
  char* name = nullptr;
  if (curl_url_set(parsed, CURLUPART_URL, url.c_str(), 0) == CURLUE_OK) curl_url_get(parsed, CURLUPART_HOST, &name, 0);
  const std::string host = name ? name : "";
  curl_free(name);
  curl_url_cleanup(parsed);
  return host == "localhost" || host == "[::1]" || (host.starts_with("127.") && IpAddress::Parse(host));
}

}  // namespace

bool ExposesPassword(const Config& config) {
  const auto is_open = [](const std::string& url) { return url.starts_with("http://") && !IsOnLoopback(url); };
  return !config.user.empty() && std::ranges::any_of(config.endpoints, is_open);
}

}  // namespace hitless::host::arbiter
