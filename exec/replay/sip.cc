#include "replay/sip.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace hitless::exec {
namespace {

constexpr absl::string_view kSipLineEnd = "\r\n";

std::pair<absl::string_view, absl::string_view> NameAndValue(absl::string_view text, char between) {
  const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(text, absl::MaxSplits(between, 1));
  return {absl::StripAsciiWhitespace(parts.first), absl::StripAsciiWhitespace(parts.second)};
}

// RFC 3261, 7.3.1: a line that begins with a blank continues the one before it.
size_t SizeOfField(absl::string_view fields) {
  size_t end = fields.find(kSipLineEnd);
  while (end != absl::string_view::npos && fields.substr(end + kSipLineEnd.size(), 1).find_first_of(" \t") == 0) {
    end = fields.find(kSipLineEnd, end + kSipLineEnd.size());
  }
  return std::min(end, fields.size());
}

}  // namespace

// Every start line begins with a letter, which spares most other messages the search.
SipMessage::SipMessage(ByteView message) : text_(reinterpret_cast<const char*>(message.data()), message.size()) {
  if (!text_.empty() && absl::ascii_isalpha(text_.front())) start_line_ = text_.substr(0, text_.find(kSipLineEnd));
}

bool SipMessage::is_request() const { return absl::EndsWith(start_line_, "SIP/2.0"); }
bool SipMessage::is_response() const { return absl::StartsWith(start_line_, "SIP/2.0 "); }
bool SipMessage::needs_response() const { return is_request() && !absl::StartsWith(start_line_, "ACK "); }
bool SipMessage::is_final_response() const { return is_response() && !absl::StartsWith(start_line_, "SIP/2.0 1"); }

absl::string_view SipMessage::Field(absl::string_view name, absl::string_view compact) const {
  for (size_t end = start_line_.size(); end < text_.size();) {
    const absl::string_view rest = text_.substr(std::min(end + kSipLineEnd.size(), text_.size()));
    if (absl::StartsWith(rest, kSipLineEnd)) break;
    const absl::string_view field = rest.substr(0, SizeOfField(rest));
    const auto [given, value] = NameAndValue(field, ':');
    if (absl::EqualsIgnoreCase(given, name) || (!compact.empty() && absl::EqualsIgnoreCase(given, compact)))
      return value;
    end += kSipLineEnd.size() + field.size();
  }
  return {};
}

absl::string_view SipMessage::TopVia() const {
  const absl::string_view vias = Field("via", "v");
  return vias.substr(0, vias.find(','));
}

absl::string_view SipMessage::OfTopVia(absl::string_view parameter) const {
  for (const absl::string_view each : absl::StrSplit(NameAndValue(TopVia(), ';').second, ';')) {
    const auto [name, value] = NameAndValue(each, '=');
    if (absl::EqualsIgnoreCase(name, parameter)) return value;
  }
  return {};
}

std::string SipMessage::Branch() const { return absl::AsciiStrToLower(OfTopVia("branch")); }

// RFC 3261, 18.2.2, and RFC 3581, 4: `received` and `rport` correct what the sender has said of itself.
SipMessage::Sender SipMessage::SenderOfRequest() const {
  constexpr uint32_t kDefaultPort = 5060;
  const absl::string_view start = NameAndValue(TopVia(), ';').first;
  const absl::string_view from_transport = absl::StripLeadingAsciiWhitespace(start.substr(start.rfind('/') + 1));
  const absl::string_view sent_by =
      from_transport.substr(std::min(from_transport.find_first_of(" \t\r"), from_transport.size()));
  const size_t colon = std::min(sent_by.find(':', sent_by.find(']') + 1), sent_by.size());
  Sender sender{OfTopVia("received")};
  if (sender.host.empty()) sender.host = absl::StripAsciiWhitespace(sent_by.substr(0, colon));
  sender.host = absl::StripSuffix(absl::StripPrefix(sender.host, "["), "]");
  uint32_t port = 0;
  const bool has_port = absl::SimpleAtoi(OfTopVia("rport"), &port) ||
                        absl::SimpleAtoi(NameAndValue(sent_by.substr(colon), ':').second, &port);
  sender.port = static_cast<uint16_t>(has_port ? port : kDefaultPort);
  return sender;
}

}  // namespace hitless::exec
