package dev.muro.server.http;

import dev.muro.common.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;

/** A whole response. */
public record HttpResponse(int statusCode, Map<String, String> headers, Bytes body) {
  /** Uses the media type of Prometheus' text format. */
  public static HttpResponse ofText(int statusCode, String text) {
    return ofBody(statusCode, "text/plain; version=0.0.4; charset=utf-8", Bytes.ofUtf8(text));
  }

  public static HttpResponse ofBody(int statusCode, String contentType, Bytes body) {
    return new HttpResponse(statusCode, Map.of("Content-Type", contentType), body);
  }

  public HttpResponse withHeader(String name, String value) {
    Map<String, String> newHeaders = new LinkedHashMap<>(headers);
    newHeaders.put(name, value);
    return new HttpResponse(statusCode, newHeaders, body);
  }
}
