#include "host/daemon/spool_commands.h"

#include <nlohmann/json.hpp>

namespace hitless::host {

AdminReply ExcerptSpool(SpoolThread& spools, const AdminRequest& request) {
  constexpr Duration kPatienceForShelf = 5s;
  const auto body = nlohmann::json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  const auto has_number = [&](const char* key) { return body.contains(key) && body[key].is_number_unsigned(); };
  if (!has_number("id") || !has_number("from")) return AdminReply::Error(400, "`id` and `from` must be numbers");
  auto answer = spools.Excerpt({body["id"].get<uint64_t>()}, body["from"].get<uint32_t>());
  if (answer.wait_for(kPatienceForShelf) != std::future_status::ready)
    return AdminReply::Error(503, "the gateway is waiting for its disk; try again");
  const std::optional<Bytes> excerpt = answer.get();
  if (!excerpt) return AdminReply::Error(409, "that spool has been released meanwhile, or cannot be read just now");
  return {.body = {excerpt->begin(), excerpt->end()}, .content_type = "application/octet-stream"};
}

AdminReply ListReleases(Daemon& daemon, const AdminRequest& request) {
  using NumberedPiece = std::pair<uint64_t, mailbox::Releases::Piece>;
  const auto body = nlohmann::json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  if (!body.contains("after") || !body["after"].is_number_unsigned())
    return AdminReply::Error(400, "`after` must be a number");
  const auto role = daemon.OnLoop([&daemon] { return daemon.gateway().node().role(); });
  if (role != node::Role::kPrimary && role != node::Role::kStandby)
    return AdminReply::Error(409, "this node lacks the pair's state");
  const auto next = daemon.OnLoop([&daemon, after = body["after"].get<uint64_t>()]() -> std::optional<NumberedPiece> {
    const auto& pieces = daemon.gateway().node().releases().pieces();
    const auto found = pieces.upper_bound(after);
    return found == pieces.end() ? std::nullopt : std::optional<NumberedPiece>(*found);
  });
  if (!next) return AdminReply::Error(503, "the gateway's loop does not respond");
  Bytes encoded;
  if (*next) {
    const auto& [serial, piece] = **next;
    Encoder{encoded}(mailbox::ReleasePieceRestated{serial, piece.application, piece.awaits, *piece.names});
  }
  return {.body = {encoded.begin(), encoded.end()}, .content_type = "application/octet-stream"};
}

AdminReply ListSeals(Daemon& daemon) {
  const auto seals = daemon.OnLoop([&daemon] {
    const auto& node = daemon.gateway().node();
    const bool has_state = node.role() == node::Role::kPrimary || node.role() == node::Role::kStandby;
    return has_state ? node.releases().seals().all() : std::vector<mailbox::Seal>();
  });
  if (!seals) return AdminReply::Error(503, "the gateway's loop does not respond");
  Bytes encoded;
  Encoder{encoded}(*seals);
  return {.body = {encoded.begin(), encoded.end()}, .content_type = "application/octet-stream"};
}

AdminReply GiveUpMachine(Daemon& daemon, const AdminRequest& request) {
  const auto body = nlohmann::json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  if (!body.contains("machine") || !body["machine"].is_string())
    return AdminReply::Error(400, "`machine` must be a name");
  const auto refusal = daemon.OnLoop(
      [&daemon, machine = body["machine"].get<std::string>()] { return daemon.gateway().node().GiveUp(machine); });
  if (!refusal) return AdminReply::Error(503, "the gateway's loop does not respond");
  return *refusal ? AdminReply::Error(409, **refusal) : AdminReply{.body = "{}"};
}

}  // namespace hitless::host
