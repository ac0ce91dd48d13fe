// In get_fields, encodes a field that usually has its default value as an optional, which then takes one byte.
#pragma once

#include <optional>
#include <tuple>
#include <type_traits>

namespace rankscan {

template <typename Field>
class OmittedIfDefault {
 public:
  explicit OmittedIfDefault(Field& field) : field_(field) {
    if (std::is_const_v<Field> && field != Value{}) value_ = field;
  }

  static auto get_fields(auto& self) {
    if constexpr (std::is_const_v<Field>) {
      return std::tie(self.value_);
    } else {
      return std::tuple<std::optional<Value>&, Assignment>(self.value_, {self});
    }
  }

 private:
  using Value = std::remove_const_t<Field>;

  // It has no bytes. A reader visits it after the optional, and it then stores the result in the field.
  struct Assignment {
    OmittedIfDefault& owner;

    static auto get_fields(Assignment& self) {
      self.owner.field_ = std::move(self.owner.value_).value_or(Value{});
      return std::tie();
    }
  };

  Field& field_;
  std::optional<Value> value_;
};

}  // namespace rankscan
