#include "host/arbiter/config.h"

#include <curl/curl.h>

#include <algorithm>

#include "base/address.h"

namespace hitless::host::arbiter {

std::string HostOf(const std::string& url) {
  CURLU* const parsed = curl_url();
  char* name = nullptr;
  if (curl_url_set(parsed, CURLUPART_URL, url.c_str(), 0) == CURLUE_OK) curl_url_get(parsed, CURLUPART_HOST, &name, 0);
  std::string host = name ? name : "";
  curl_free(name);
  curl_url_cleanup(parsed);
  return host;
}

bool ExposesPassword(const Config& config) {
  const auto is_open = [](const std::string& url) {
    const std::string host = HostOf(url);
    const bool is_loopback =
        host == "localhost" || host == "[::1]" || (host.starts_with("127.") && IpAddress::Parse(host));
    return url.starts_with("http://") && !is_loopback;
  };
  return !config.user.empty() && std::ranges::any_of(config.endpoints, is_open);
}

}  // namespace hitless::host::arbiter
