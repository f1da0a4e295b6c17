#include "host/admin/client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <httplib.h>
#include <pwd.h>

#include <nlohmann/json.hpp>

#include "host/admin/seal.h"
#include "host/kernel/inspection.h"

namespace hitless::host {
namespace {

constexpr Duration kQueryTimeout = 3s;  // A frozen gateway's kernel still accepts the connection.
constexpr Duration kCommandTimeout = 10s;
constexpr int kFirstServerError = 500;  // Unlike a refusal, these do not say that nothing was done.

absl::StatusOr<std::string> BodyOf(const httplib::Result& result, const std::string& host) {
  if (!result) {
    return absl::UnavailableError(fmt::format("no gateway answers at {}; is it running, and may you reach it?", host));
  }
  if (result->status == 200) return result->body;
  const auto reply = nlohmann::json::parse(result->body, nullptr, false);
  const bool explained = reply.contains("error") && reply["error"].is_string();
  return absl::FailedPreconditionError(explained ? reply["error"].get<std::string>()
                                                 : fmt::format("HTTP status {}", result->status));
}

// The user's name goes into the body, because only that is signed.
std::string WithUser(const std::string& body) {
  static const std::string kUser = [] {
    const char* const before_sudo = std::getenv("SUDO_USER");
    const passwd* const user = getpwuid(getuid());
    return before_sudo ? before_sudo : user ? user->pw_name : std::to_string(getuid());
  }();
  auto json = nlohmann::ordered_json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return body;
  json[kUserField] = kUser;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

// The mate's `monitors` admit us by our side's address. With spares the kernel would choose the machine's own.
AdminClient AdminClient::Remote(const Config& config, const Machine& machine) {
  AdminClient client(machine.management.ToString(), config.ports.admin, config.key, AddresseeName(config, machine));
  const IpAddress& own = config.self().management;
  if (own != machine.management && kernel::IsLocalAddress(own)) client.source_ = own.ToString();
  return client;
}

httplib::Client AdminClient::Connect(Duration timeout) const {
  httplib::Client client(host_, port_);
  if (port_ == 0) client.set_address_family(AF_UNIX);
  client.set_interface(source_);
  client.set_tcp_nodelay(true);
  client.set_connection_timeout(1s);
  client.set_read_timeout(timeout);
  return client;
}

absl::StatusOr<std::string> AdminClient::Query(const std::string& path) const {
  return BodyOf(Connect(kQueryTimeout).Get(path), host_);
}

absl::StatusOr<std::string> AdminClient::Command(const std::string& path, const std::string& arguments) const {
  if (port_ == 0 || !CarriesMessages(path)) return Post(path, WithUser(arguments));
  const Key key = key_.ForSealing();
  const std::string question = absl::Base64Escape(Seal(key, {}, WithUser(arguments)));
  absl::StatusOr<std::string> sealed = Post(path, question);
  if (!sealed.ok()) return sealed;
  if (std::optional<std::string> answer = Unseal(key, question, *sealed)) return *std::move(answer);
  return absl::UnavailableError("it may or may not have taken effect: the answer is not sealed with the pair's key");
}

// It is signed only once. Whoever says that it was refused may have passed it on.
absl::StatusOr<std::string> AdminClient::Post(const std::string& path, const std::string& body) const {
  const absl::StatusOr<std::string> challenge = Query("/challenge");
  if (!challenge.ok()) return challenge;
  const std::optional<std::string> signature = SignCommand(key_, *challenge, path, body, addressee_);
  if (!signature) {
    return absl::UnavailableError(fmt::format("what answers at {} is not the gateway that was meant", host_));
  }
  const httplib::Headers headers = {{kSignatureHeader, *signature}};
  const httplib::Result result = Connect(kCommandTimeout).Post(path, headers, body, "application/json");
  absl::StatusOr<std::string> answer = BodyOf(result, host_);
  if (result && result->status < kFirstServerError) return answer;
  return absl::UnavailableError(
      fmt::format("it may or may not have taken effect: {}", std::string(answer.status().message())));
}

}  // namespace hitless::host
