package com.rookline.lockcell;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The text encodings of the HTTP API. */
final class Encoding {
  static final Gson JSON = new GsonBuilder().setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
      .disableHtmlEscaping().create();

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int TOKEN_BYTES = 16;

  private Encoding() {}

  /** Unlike {@link String#getBytes}, it does not replace an unpaired surrogate, which would name another file. */
  static byte[] encodeUtf8(String text) {
    return requireUnicode(text).getBytes(StandardCharsets.UTF_8);
  }

  static String encodeUrlComponent(String text) {
    return URLEncoder.encode(requireUnicode(text), StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Returns 32 random hexadecimal digits. */
  static String generateToken() {
    byte[] token = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(token);
    return HexFormat.of().formatHex(token);
  }

  private static String requireUnicode(String text) {
    if (text.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw new InvalidArgumentException("a string has an unpaired surrogate, and so no UTF-8 encoding");
    }
    return text;
  }
}
