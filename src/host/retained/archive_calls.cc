#include "host/retained/archive_calls.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "host/admin/seal.h"

namespace hitless::host {
namespace {

constexpr char kArchivePurpose[] = "retained reads";

std::string SealForArchive(const Key& key, std::string_view question, const auto& value) {
  Bytes encoded;
  Encoder{encoded}(value);
  return Seal(key.Derive(kArchivePurpose), question, std::string(encoded.begin(), encoded.end()));
}

bool OpenForArchive(const Key& key, std::string_view question, std::string_view sealed, auto& value) {
  const std::optional<std::string> text = Unseal(key.Derive(kArchivePurpose), question, sealed);
  if (!text) return false;
  Decoder decoder(AsBytes(*text));
  decoder(value);
  return decoder.ok();
}

}  // namespace

absl::StatusOr<ArchiveAnswer> AskArchive(const AdminClient& machine, const Key& key, const ArchiveQuestion& question) {
  const std::string sealed = SealForArchive(key, {}, question);
  const absl::StatusOr<std::string> reply =
      machine.Query(fmt::format("{}?question={}", kArchivePath, absl::WebSafeBase64Escape(sealed)));
  if (!reply.ok()) return reply.status();
  ArchiveAnswer answer;
  if (OpenForArchive(key, sealed, *reply, answer)) return answer;
  return absl::UnavailableError("the answer is not sealed with the pair's key");
}

AdminReply AnswerForArchive(const AdminRequest& request, std::span<const Key> accepted,
                            const std::function<ArchiveAnswer(const ArchiveQuestion&)>& answer) {
  std::string sealed;
  if (const auto given = request.parameters.find("question"); given != request.parameters.end())
    absl::WebSafeBase64Unescape(given->second, &sealed);
  for (const Key& key : accepted) {
    if (ArchiveQuestion question; OpenForArchive(key, {}, sealed, question))
      return {.body = SealForArchive(key, sealed, answer(question)), .content_type = "application/octet-stream"};
  }
  return AdminReply::Error(401, "the question is not sealed with the pair's key; check `key_file`");
}

}  // namespace hitless::host
